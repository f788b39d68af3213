"""`rokstad field`, whose accelerated links wait for each tick's answer but not for its commit.

Real gateways do the same on an overloaded node. The command itself waits for every commit, so no
write could share a batch, and a run would measure latency instead of CPU.
"""

from rokstad.simulation.live import driver, workers

# As in real time, a link waits at most this long for its owner.
_MAX_ANSWER_SECONDS = 1.0


class SaturatingDriver(driver.FieldDriver):
    def __init__(self, *arguments, speed: float, **options) -> None:
        # At speed 1, the gateways do not ask the owners to report each commit at once.
        super().__init__(*arguments, speed=1.0, **options)
        self._speed = speed

    def _get_deadline(self, clock) -> float:
        gateways = self._gateways.host.gateways
        if any(gateways[link].unanswered_count for link in clock.unfinished_links):
            return clock.tick_time + _MAX_ANSWER_SECONDS
        return clock.due_time


# The field's worker processes import this module too.
workers.FieldDriver = SaturatingDriver

if __name__ == "__main__":
    from rokstad.cli.main import main

    main()
