"""Combinations of faults and commands. Each begins and ends on a settled cluster."""

import contextlib
import math
import os
import random
import re
import shutil
import signal
import threading
import time
from pathlib import Path

from .clients import SERIES
from .deployment import EDGE, LINK_PROCESSES, MAX_AGE, log_step
from .record import DEVICE_RANGE, FIELD_SENSORS, REAL_SENSORS, SPIKE, Device, parse_time

EAST_SENSORS = [name for name in REAL_SENSORS if name[0] == "e"]


class Faults:
    def __init__(self, deployment, clients, edge_webhook_url):
        self.d, self.clients, self.edge_webhook_url = deployment, clients, edge_webhook_url
        self.record, self.rng, self.cluster = deployment.record, deployment.rng, deployment.cluster
        self.pause_lock = threading.Lock()

    def wait_for_streams(self):
        d, clients, now = self.d, self.clients, time.time()
        targets = {
            name: clients.get_position(name) + 200 if name in (*FIELD_SENSORS, "fsq") else now
            for name in SERIES
        }

        def has_advanced():
            late = [name for name in SERIES if clients.get_position(name) <= targets[name]]
            d.last_error = late, clients.checkpoint
            return not late

        d.wait_until(has_advanced, "the stream has advanced")

    def wait_until_settled(self):
        d, started_at = self.d, time.time()

        def is_recovered():
            view = d.fetch_json("cluster")
            d.last_error = view["problems"], view["edges"]
            return (
                all(each["is_recovered"] for each in view["links"])
                and all(n["is_reachable"] and not n["recovering_links"] for n in view["nodes"])
                and view["edges"][0]["state"] == "standby"
            )

        def has_no_old_gaps():
            gaps = [each for each in d.fetch_json("gaps")["gaps"] if each["state"] == "undecoded"]
            d.last_error = gaps[:5]
            return not any(
                not each["start"] or parse_time(each["start"]) < positions[each["sensor_id"]]
                for each in gaps
            )

        d.wait_until(is_recovered, "every replica has recovered, and the edge is on standby")
        self.wait_for_streams()
        positions = {name: self.clients.get_position(name) for name in SERIES}
        d.wait_until(has_no_old_gaps, "no delivered second is undecoded")
        log_step(f"  settled in {time.time() - started_at:.0f} s")

    def add_spike(self, *candidates, is_at_edge=False):
        """Start a spike of 4 s on one of `candidates` that has had none for 70 s."""
        now = math.ceil(time.time())
        recent = {name for name, _, end in self.record.spikes if end > now - 70}
        if names := [name for name in candidates or REAL_SENSORS if name not in recent]:
            spike = self.rng.choice(names), now + 0.5, now + 4.5
            log_step("  spike", *spike)
            self.record.spikes.append(spike)
            self.record.edge_spikes += [spike] * is_at_edge
        time.sleep(6)

    def cut_backhaul(self):
        """Cut both dams off, and wait until the edge collects both of its links."""
        log_step("  cut the backhaul")
        path = self.d.root / "logs" / f"{EDGE}.log"
        offset = path.stat().st_size
        self.d.network.partition_sides(["east", "west"], list(self.d.network.listen_hosts))
        self.d.wait_until(
            lambda: path.read_text()[offset:].count('"is_collecting": true') >= 2, "the takeover"
        )
        time.sleep(12)

    def heal_network(self):
        log_step("  heal")
        self.d.network.heal_routes()

    def list_zone(self, *zones):
        return [node for node, zone in self.d.zones.items() if zone in zones]

    def end_installation(self, command, sensor_id, *options):
        device = self.d.get_device(sensor_id)
        output = self.d.run_command("cluster", command, self.cluster, sensor_id, *options)
        device.end = parse_time(re.search(r"from (\S+?)\.?\s", output)[1])
        return device

    def move_sensor(self, sensor_id, *options):
        """Move a sensor to the other link of its dam. Return its old device and the options."""
        d = self.d
        link = {"e1": "e2", "e2": "e1"}[d.get_link(sensor_id)]
        options = "--link", link, *options
        old = self.end_installation("move-sensors", sensor_id, *options)
        d.install_device(sensor_id, link).start = old.end
        return old, options

    def start_long_spike(self, sensor_id, seconds):
        while any(n == sensor_id and end > time.time() - 70 for n, _, end in self.record.spikes):
            time.sleep(1)
        start = math.ceil(time.time()) + 0.5
        log_step("  spike", sensor_id, start, start + seconds)
        self.record.spikes.append((sensor_id, start, start + seconds))
        time.sleep(10)

    def wait_for_spikes(self):
        time.sleep(max(0, max(end for *_, end in self.record.spikes) + 3 - time.time()))

    def back_up_cluster(self):
        """Kill a node during the backup. Return the state of the entries' client."""
        d, clients, victim = self.d, self.clients, self.rng.choice(self.d.nodes)
        with clients.entry_lock:
            command = d.start_command("cluster", "backup", self.cluster, d.root / "backup")
            time.sleep(self.rng.uniform(1, 3))
            d.kill_processes(victim)
            d.start_nodes(victim)
            d.finish_command(command)
            state = clients.entries, clients.pending_write
        d.run_command("cluster", "verify-backup", d.root / "backup")
        return state

    def restore_cluster(self, entry_state):
        """Erase all disks, and kill a node and the command while it sends the history."""
        d, clients = self.d, self.clients
        with clients.entry_lock:
            self.record.restores.append((time.time(), math.inf))
            d.kill_processes(*d.nodes)
            d.network.drop_connections(d.nodes)
            d.erase_disks(*d.nodes)
            clients.entries, clients.pending_write = entry_state
        arguments = "cluster", "restore", self.cluster, d.root / "backup", "--keep-token"
        command = d.start_command(*arguments)
        path = d.root / "logs" / f"{command}.log"
        d.wait_until(lambda: "start all" in path.read_text(), "the restore waits")
        d.start_nodes(*d.nodes)
        d.wait_until(lambda: "Sending" in path.read_text(), "the restore sends the history")
        victim = self.rng.choice(d.nodes)
        d.kill_processes(victim, command)
        d.start_nodes(victim)
        d.wait_until(lambda: d.send_request("sensors", node=victim).is_success, "it has started")
        # Status 2 means that the first command had finished.
        log_step(d.run_command(*arguments, statuses=(0, 2)))

    def finish_restore(self):
        self.d.run_command("cluster", "reinstate-edge", self.cluster, "east")
        self.wait_until_settled()
        self.record.restores[-1] = self.record.restores[-1][0], time.time()

    def resynchronize_entries(self):
        """A forced recovery may undo confirmed writes, so continue from what is stored."""
        clients = self.clients
        clients.entries = self.d.wait_until(clients.read_entries, "the entries are readable")[0]
        clients.pending_write = None

    def lose_site_during_upload(self):
        """The owner's zone fails as the backhaul returns, and returns with an empty disk."""
        d, nodes = self.d, self.list_zone(self.d.zones[self.d.find_owner("e1")])
        self.cut_backhaul()
        self.add_spike(*EAST_SENSORS, is_at_edge=True)
        self.add_spike("w1a", "w1b")
        self.add_spike(*EAST_SENSORS, is_at_edge=True)
        time.sleep(MAX_AGE)
        self.heal_network()
        time.sleep(self.rng.uniform(0, 3))
        d.kill_processes(*nodes)
        self.add_spike()
        self.wait_for_streams()
        d.erase_disks(nodes[0])
        d.start_nodes(*nodes)

    def replace_sensor_during_cut(self):
        """An input of a formula is replaced while the edge collects the old device."""
        d = self.d
        self.cut_backhaul()
        self.add_spike("e1b", is_at_edge=True)
        old = self.end_installation("replace-sensors", "e1b", "--keep-calibration")
        d.install_device("e1b", d.get_link("e1b")).start = old.end
        owner = d.find_owner("e1")
        d.send_signal([owner], signal.SIGSTOP)
        self.add_spike("e1a", "e2b", is_at_edge=True)
        time.sleep(MAX_AGE)
        self.heal_network()
        time.sleep(self.rng.uniform(0, 8))
        d.send_signal([owner], signal.SIGCONT)
        self.wait_for_streams()
        d.kill_processes(d.get_process_name(old))

    def rotate_key_during_cut(self):
        """The edge collects under the old key, and the link is provisioned again afterwards."""
        d, link = self.d, self.rng.choice(["e1", "e2"])
        self.cut_backhaul()
        d.run_command("cluster", "rotate-link-key", self.cluster, link)
        self.add_spike(*EAST_SENSORS, is_at_edge=True)
        time.sleep(2 * MAX_AGE)
        self.heal_network()
        self.add_spike(*EAST_SENSORS)
        time.sleep(self.rng.uniform(0, 30))
        for device in (d.get_device(name) for name in EAST_SENSORS if d.get_link(name) == link):
            d.provision_device(device, link)
            d.kill_processes(d.get_process_name(device))
            d.start_sensor(device)
        d.provision_edge()
        d.kill_processes(EDGE, LINK_PROCESSES[link])
        d.start_edge(self.edge_webhook_url)
        d.start_gateway(link)

    def pause_nodes_at_random(self, is_stopped):
        """Pause one node at a time for 1 to 12 s, beside the other faults."""
        rng = random.Random(self.rng.random())
        while not is_stopped.wait(rng.uniform(5, 30)):
            process = self.d.processes.get(rng.choice(self.d.nodes))
            with contextlib.suppress(OSError), self.pause_lock:
                if process and ") T" not in Path(f"/proc/{process.pid}/stat").read_text():
                    os.killpg(process.pid, signal.SIGSTOP)
                    time.sleep(rng.uniform(1, 12))
                    os.killpg(process.pid, signal.SIGCONT)

    def cut_dam_power(self):
        """The edge, its gateways and its sensors reboot in a cut, with no time reference."""
        d, devices = self.d, [self.d.get_device(name) for name in EAST_SENSORS]
        self.cut_backhaul()
        self.add_spike(*EAST_SENSORS, is_at_edge=True)
        d.kill_processes(EDGE, "east.e1", "east.e2", *map(d.get_process_name, devices))
        time.sleep(self.rng.uniform(2, 15))
        d.boot_number += 1
        d.start_edge(self.edge_webhook_url)
        for link in "e1", "e2":
            d.start_gateway(link)
        for device in devices:
            d.start_sensor(device)
        time.sleep(45)
        self.add_spike(*EAST_SENSORS)
        time.sleep(MAX_AGE)
        self.heal_network()

    def restore_during_cut(self):
        """All disks are lost in a cut. The backup precedes a spike and acknowledged readings."""
        entry_state = self.back_up_cluster()
        self.add_spike()
        self.wait_for_streams()
        self.cut_backhaul()
        self.add_spike(*EAST_SENSORS, is_at_edge=True)
        self.restore_cluster(entry_state)
        self.heal_network()
        self.add_spike()
        self.finish_restore()

    def move_sensor_with_active_alarm(self):
        """The input of a formula moves in a cut while it is beyond its limit."""
        d, sensor_id = self.d, self.rng.choice(["e1a", "e2a"])
        self.start_long_spike(sensor_id, self.rng.choice([45, 70, 130]))
        self.cut_backhaul()
        old, _ = self.move_sensor(sensor_id)
        owner = d.find_owner(self.rng.choice(["e1", "e2"]))
        time.sleep(MAX_AGE)
        self.heal_network()
        time.sleep(self.rng.uniform(0, 10))
        d.kill_processes(owner)
        d.start_nodes(owner)
        self.wait_for_spikes()
        self.wait_for_streams()
        d.kill_processes(d.get_process_name(old))

    def restore_before_move(self):
        """A restore undoes the move of a sensor with an active alarm. The move is repeated."""
        d, sensor_id = self.d, self.rng.choice(["e1a", "e2a", "e2b"])
        self.start_long_spike(sensor_id, self.rng.choice([25, 60, 120]))
        entry_state = self.back_up_cluster()
        id_option = f"--installation-id={self.rng.getrandbits(64):016x}"
        old, options = self.move_sensor(sensor_id, id_option)
        self.wait_for_streams()
        self.restore_cluster(entry_state)
        time.sleep(self.rng.uniform(0, 40))
        self.record.commands.append((math.inf, sensor_id, old.end))
        options += "--at", int(old.end), "--replace-readings"
        d.run_command("cluster", "move-sensors", self.cluster, sensor_id, *options)
        self.record.commands[-1] = time.time() + 5, sensor_id, old.end
        self.wait_for_spikes()
        self.finish_restore()
        d.kill_processes(d.get_process_name(old))

    def continue_on_last_site(self):
        """Two zones are cut off and given up while they run. They return, and new nodes join."""
        d, zone = self.d, self.rng.choice("ab")
        kept = self.list_zone(zone)
        lost = [node for node in d.nodes if node not in kept]
        # The lost zones collect alone for a while, so the last site is behind.
        d.network.partition_sides(kept, [*lost, "east", "west", "field"])
        d.network.block_routes(["east", "west", "field"], kept)
        time.sleep(MAX_AGE)
        self.add_spike()
        time.sleep(MAX_AGE)
        with self.clients.entry_lock, self.pause_lock:
            started_at = time.time()
            self.record.restores.append((started_at, math.inf))
            d.send_signal(lost, signal.SIGSTOP)
            d.network.drop_connections(d.nodes)
            self.heal_network()
            self.add_spike(*EAST_SENSORS)
            options = "--give-up", ",".join(lost), "--keep-token"
            output = d.run_command("cluster", "recover", self.cluster, *options)
            log_step(output)
            d.zones = dict.fromkeys(kept, zone)
            self.resynchronize_entries()
        d.run_command("cluster", "reinstate-edge", self.cluster, "east")
        d.send_signal(lost, signal.SIGCONT)
        self.add_spike()
        d.wait_until(lambda: all(d.processes[n].poll() is not None for n in lost), "they exit")
        d.kill_processes(*lost)
        others = [each for each in "abc" if each != zone]
        d.add_nodes(*[each for each in "abcab" if each in others])
        self.wait_until_settled()
        self.record.restores[-1] = started_at, time.time()
        d.run_command(
            "cluster", "set", self.cluster, *re.search(r"--replicas \d", output)[0].split()
        )

    def replace_node_with_damage(self):
        """A node is replaced while another has damaged files and a third has an old disk."""
        d = self.d
        removed, damaged, old = self.rng.sample(d.nodes, 3)
        data, snapshot = self.cluster / old / "data", d.root / "old-disk"
        d.kill_processes(old)
        shutil.rmtree(snapshot, ignore_errors=True)
        shutil.copytree(data, snapshot)
        d.start_nodes(old)
        self.add_spike()
        self.wait_until_settled()
        store = self.cluster / damaged / "data" / "store"
        for path in [*store.glob("archive/*/*.parquet"), *store.glob("tiers/*/*")]:
            if path.is_file() and self.rng.random() < 0.6:
                log_step("  damage", path.relative_to(store))
                with path.open("r+b") as file:
                    file.seek(self.rng.randrange(path.stat().st_size))
                    file.write(b"damaged!")
        d.add_nodes(d.zones[removed])
        command = d.start_command("cluster", "remove-node", self.cluster, removed)
        time.sleep(self.rng.uniform(3, 10))
        d.kill_processes(old)
        d.erase_disks(old)
        shutil.move(snapshot, data)
        d.start_nodes(old)
        self.add_spike()
        d.finish_command(command)
        del d.zones[removed]
        d.kill_processes(removed)

    def include_copied_flash(self):
        """A copy of a flash runs beside its original, and is included during a failover."""
        d, sensor_id = self.d, self.rng.choice(["e1a", "e2a", "w1a"])
        original, link = d.get_device(sensor_id), d.get_link(sensor_id)
        name = d.get_process_name(original)
        d.kill_processes(name)
        stale = d.root / "stale.flash"
        flash = d.device_files[original.index][0].with_suffix(".flash")
        shutil.copy(flash, stale)
        d.start_sensor(original)
        self.wait_for_streams()
        shutil.copy(stale, d.root / f"device-{len(self.record.devices)}.flash")
        second = d.install_device(sensor_id, link)
        second.start = second.end = 0
        d.kill_processes(owner := d.find_owner(link))
        d.start_nodes(owner)

        def find_branch():
            rows = d.fetch_json(f"installations/excluded?sensor={sensor_id}")["excluded"]
            rows = [each for each in rows if each["branch"] and each["end"]]
            return next((each for each in rows if parse_time(each["end"]) > started_at), None)

        started_at = time.time() + 15
        row = d.wait_until(find_branch, "the copy is stored apart")
        start = int(started_at)
        self.record.commands.append((time.time() + 60, sensor_id, start))
        d.run_command(
            *("instrument", "include", sensor_id, "--cluster", self.cluster, "--start", start),
            *("--address", row["address"], "--branch", row["branch"], "--reason", "check"),
        )
        self.record.commands[-1] = time.time(), sensor_id, start
        original.end, second.start, second.end = start, start, math.inf
        d.kill_processes(owner := d.find_owner(link))
        d.start_nodes(owner)
        d.kill_processes(name)

    def clone_running_sensor(self):
        """A sensor's process forks without a pause. One of the two must become a second device."""
        d, original = self.d, self.d.get_device("w1b")
        name, clone = d.get_process_name(original), Device(len(self.record.devices), "w1b")
        d.provision_device(clone, d.get_link("w1b"))
        path = d.device_files[clone.index][0]
        (d.root / "clone").symlink_to(path)
        os.mkfifo(path.with_suffix(".input"))
        descriptor = os.open(path.with_suffix(".input"), os.O_RDWR | os.O_NONBLOCK)
        d.inputs["clone"] = clone, descriptor
        self.record.devices.append(clone)
        cloned_at = time.time()
        d.processes[name].send_signal(signal.SIGUSR2)
        time.sleep(4 * MAX_AGE)
        alarms = d.fetch_json("alarms?sensor=w1b")["alarms"]
        if not any(each["condition"] == "duplicate_device" for each in alarms):
            self.record.failures.append("a clone raised no duplicate_device")
        rows = [row for row in self.record.stream["w1b"] if row[0] > cloned_at - 2 and row[2]]
        seconds = [row[0] for row in rows if row[2] % SPIKE // DEVICE_RANGE == clone.index]
        pid = d.processes[name].pid
        if seconds:
            log_step("  the series follows the clone from", seconds[0], "cloned at", cloned_at)
            original.end = clone.start = seconds[0]
            os.kill(pid, signal.SIGKILL)
        else:
            clone.start = clone.end = 0
            os.kill(int(Path(f"/proc/{pid}/task/{pid}/children").read_text()), signal.SIGKILL)

    def cut_radio_with_failover(self):
        """Spikes of a radio outage arrive while the owner fails and the webhook refuses."""
        d, link = self.d, self.rng.choice(list(LINK_PROCESSES))
        d.kill_processes(LINK_PROCESSES[link])
        for _ in range(2):
            time.sleep(35)
            self.add_spike(*[name for name in REAL_SENSORS if d.get_link(name) == link])
        d.refuses_until = time.time() + 30
        owner = d.find_owner(link)
        d.start_gateway(link)
        time.sleep(self.rng.uniform(5, 20))
        d.kill_processes(owner)
        d.erase_disks(owner)
        d.start_nodes(owner)

    def move_inputs_together_in_backlog(self):
        """Both inputs of a difference spike together, in and after a radio outage."""
        d = self.d
        links = self.rng.sample(["e1", "e2"], self.rng.randint(1, 2))
        d.kill_processes(*map(LINK_PROCESSES.get, links))
        start = math.ceil(time.time()) + 0.5
        for offset, seconds in (20, 4), (self.rng.randrange(140, 155), self.rng.randrange(3, 25)):
            spike = start + offset, start + offset + seconds
            self.record.spikes += [(name, *spike) for name in ("e1b", "e2a")]
        time.sleep(150)
        for link in links:
            d.start_gateway(link)
            time.sleep(self.rng.uniform(0, 10))
        self.wait_for_spikes()

    def partition_zones_at_random(self):
        """Overlapping one-way partitions of a zone and of the dams, with pauses and kills."""
        d = self.d
        for _ in range(6):
            nodes = self.list_zone(self.rng.choice("abc"))
            others = [node for node in d.nodes if node not in nodes]
            sides = self.rng.sample([nodes, others, ["east", "west", "field"]], 2)
            log_step("  block", *sides)
            d.network.block_routes(*sides)
            victim = self.rng.choice(d.nodes)
            if has_pause := self.rng.random() < 0.5:
                d.send_signal([victim], signal.SIGSTOP)
            else:
                d.kill_processes(victim)
            self.add_spike()
            time.sleep(self.rng.uniform(0, 10))
            d.send_signal([victim], signal.SIGCONT) if has_pause else d.start_nodes(victim)
            if self.rng.random() < 0.6:
                self.heal_network()
        self.heal_network()

    def upgrade_nodes_in_turn(self):
        """Restart every process with the release of this interpreter, the dam's in a cut."""
        d = self.d
        d.python = d.new_python
        for node in d.nodes:
            d.processes[node].terminate()
            d.processes[node].wait(60)
            d.kill_processes(node)
            d.start_nodes(node)
            self.add_spike()
            self.wait_until_settled()
        for link, name in LINK_PROCESSES.items():
            d.kill_processes(name)
            d.start_gateway(link)
        self.wait_until_settled()
        d.kill_processes(EDGE)
        d.start_edge(self.edge_webhook_url)


FAULT_NAMES = [
    "lose_site_during_upload",
    "replace_sensor_during_cut",
    "rotate_key_during_cut",
    "cut_dam_power",
    "restore_during_cut",
    "move_sensor_with_active_alarm",
    "restore_before_move",
    "continue_on_last_site",
    "replace_node_with_damage",
    "include_copied_flash",
    "clone_running_sensor",
    "cut_radio_with_failover",
    "move_inputs_together_in_backlog",
    "partition_zones_at_random",
]
