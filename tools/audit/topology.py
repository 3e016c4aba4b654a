"""Who is connected and who is cut off, derived from node states and link losses."""

from collections import defaultdict
from collections.abc import Iterable

from .truth import Truth, compute_distance_m

MAX_USABLE_LOSS = 0.3
USABLE_REACH_SHARE = 0.79
"""80% of the reach, less the error of `compute_distance_m` and one cycle of movement."""

Components = dict[int, frozenset[int]]
"""For each node, the nodes that it reaches and that reach it."""


def find_reachable(start: int, neighbours: dict[int, set[int]]) -> set[int]:
    reached, stack = {start}, [start]
    while stack:
        new_nodes = neighbours[stack.pop()] - reached
        reached |= new_nodes
        stack.extend(new_nodes)
    return reached


def find_components(nodes: set[int], links: Iterable[tuple[int, int]]) -> Components:
    forward: dict[int, set[int]] = defaultdict(set)
    backward: dict[int, set[int]] = defaultdict(set)
    for sender, receiver in links:
        if sender in nodes and receiver in nodes:
            forward[sender].add(receiver)
            backward[receiver].add(sender)
    components: Components = defaultdict(frozenset)
    for node in nodes:
        if node not in components:
            members = frozenset(find_reachable(node, forward) & find_reachable(node, backward))
            components.update(dict.fromkeys(members, members))
    return components


class Topology:
    """Every table is indexed by cycle, and is empty outside the run."""

    def __init__(self, truth: Truth) -> None:
        self.truth = truth
        self.usable: dict[int, Components] = defaultdict(lambda: defaultdict(frozenset))
        self.audible: dict[int, Components] = defaultdict(lambda: defaultdict(frozenset))
        self.majority: dict[int, frozenset[int]] = defaultdict(frozenset)
        self.connected: dict[int, frozenset[int]] = defaultdict(frozenset)
        self._cycles_until_counted = dict.fromkeys(truth.roots, 0)
        self._absent_cycles = dict.fromkeys(truth.roots, 0)
        for cycle in range(truth.first_cycle, truth.end_cycle):
            state = truth.cycles[cycle]
            usable_links = (link for link in state.losses if self._is_usable(cycle, *link))
            audible_links = (link for link, loss in state.losses.items() if loss < 1)
            self.usable[cycle] = find_components(state.running, usable_links)
            self.audible[cycle] = find_components(state.running, audible_links)
            self._find_majority(cycle)

    def _is_usable(self, cycle: int, first: int, second: int) -> bool:
        truth, state = self.truth, self.truth.cycles[cycle]
        if max(state.losses[first, second], state.losses.get((second, first), 1)) > MAX_USABLE_LOSS:
            return False
        if truth.scenario["backbone"]["enabled"] and {first, second} <= truth.roots:
            return True
        reach_m = min(truth.get_reach_m(first), truth.get_reach_m(second))
        distance_m = compute_distance_m(state.positions[first], state.positions[second])
        return distance_m <= USABLE_REACH_SHARE * reach_m

    def _find_majority(self, cycle: int) -> None:
        roots, countdowns = self.truth.roots, self._cycles_until_counted
        countdowns.update(dict.fromkeys(roots & self.truth.cycles[cycle].dead, 3))
        for root in roots:
            component = self.usable[cycle][root]
            voters = frozenset(member for member in component & roots if countdowns[member] == 0)
            voters -= self.truth.list_unwritable_roots(cycle)
            if 2 * len(voters) > len(roots):
                self.majority[cycle], self.connected[cycle] = voters, component
        for root in roots:
            # The others may exclude a replica that they lack for 30 cycles, which ends its vote.
            others = roots - self.usable[cycle][root]
            is_absent = any(2 * len(self.audible[cycle][it] & others) > len(roots) for it in others)
            self._absent_cycles[root] = self._absent_cycles[root] + 1 if is_absent else 0
            if self._absent_cycles[root] >= 30:
                countdowns[root] = 3
            if countdowns[root] > 0:
                is_joined = root in self.connected[cycle] or roots <= self.usable[cycle][root]
                countdowns[root] = countdowns[root] - 1 if is_joined else 3

    def can_deliver(self, radar: int, root: int, cycle: int) -> bool:
        """Whether frames of `radar` can reach `root`, or wait in its socket while it is paused."""
        state = self.truth.cycles[cycle]
        is_paused = root not in state.running and root not in state.dead
        return radar in self.audible[cycle][root] or (is_paused and radar in state.running)

    def is_cut_off(self, node: int, cycle: int) -> bool:
        """Whether `node` runs, and no links join it both ways to over half of the replicas."""
        component = self.audible[cycle][node]
        return bool(component) and 2 * len(component & self.truth.roots) <= len(self.truth.roots)

    def list_reachable(self, cycle: int, serving_node: int | None) -> frozenset[int]:
        """Returns the nodes that exchange frames with `serving_node`, or a writable majority."""
        if serving_node is not None:
            return self.audible[cycle][serving_node]
        roots = self.truth.roots - self.truth.list_unwritable_roots(cycle)
        components = (self.audible[cycle][root] for root in roots)
        return next(
            (c for c in components if 2 * len(c & roots) > len(self.truth.roots)), frozenset()
        )

    def is_partition_settled(self, node: int, cycle: int, cycle_count: int) -> bool:
        """Whether `node` was cut off with the same members from `cycle - cycle_count` on.

        The first usable link to a node of another partition is a change of the members too.
        """
        return self.is_cut_off(node, cycle) and all(
            self.audible[earlier][node] == self.audible[cycle][node]
            and not any(
                self._is_first_joined(node, member, earlier + 1)
                for member in self.usable[earlier + 1][node] - self.usable[earlier][node]
            )
            for earlier in range(cycle - cycle_count, cycle)
        )

    def _is_first_joined(self, node: int, member: int, cycle: int) -> bool:
        """Whether only unusable links have joined the two since they were in two partitions."""
        cycle -= 1
        while member in self.audible[cycle][node] - self.usable[cycle][node]:
            cycle -= 1
        is_separate = member not in self.audible[cycle][node]
        return is_separate and self.is_cut_off(node, cycle) and self.is_cut_off(member, cycle)

    def get_established(self, cycle: int, serving_node: int | None) -> frozenset[int]:
        """Returns the nodes joined for 4 cycles to `serving_node`, or else to the root majority."""
        window = range(cycle - 3, cycle + 1)
        if serving_node is None:
            return frozenset.intersection(*(self.connected[past] for past in window))
        return frozenset.intersection(*(self.usable[past][serving_node] for past in window))
