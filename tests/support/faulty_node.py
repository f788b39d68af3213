"""Runs a `rokstad` command in which each link named after a fault has that fault once."""

import ctypes
import runpy

from rokstad.collector.link import LinkCollector
from rokstad.ownership import link_faults

START = 1_767_225_600
FAULT_SECONDS = {"exception": START + 20, "crash": START + 40, "loop": START + 60}


def install_faults():
    create_collector, advance = LinkCollector.__init__, LinkCollector.advance

    def create_with_fault(self, config, **options):
        create_collector(self, config, **options)
        self.faulty_link = config.link

    def advance_or_fail(self, second, arrivals, **options):
        if second == FAULT_SECONDS.get(self.faulty_link) and getattr(self, "tick_count", 0) > 10:
            if self.faulty_link == "crash":
                ctypes.string_at(0)
            while self.faulty_link == "loop":
                pass
            raise ZeroDivisionError("injected")
        self.tick_count = getattr(self, "tick_count", 0) + 1
        return advance(self, second, arrivals, **options)

    LinkCollector.__init__, LinkCollector.advance = create_with_fault, advance_or_fail
    link_faults._TIMEOUT_SECONDS = 5.0


if __name__ == "__main__":
    install_faults()
    runpy.run_module("rokstad", run_name="__main__")
