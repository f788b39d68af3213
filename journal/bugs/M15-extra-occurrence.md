# M15: A fault run counted 450 occurrences for 449

**Found by** the full fault run with seed 7302, once. The last section has a cause of this symptom. That run has not been repeated with it.

`tests/alarms/test_reference_evaluator.py` compares the monitor with an independent pass in time order. It varies the order of blocks, missing and invalid samples, newest readings, slow sensors, device changes, acknowledgements and failovers. Restricted to the fault run's kind of rule, a plain limit, it found no difference in 4,000 seeds on the code before this round's changes to evaluation. So the order of arrival alone is an unlikely cause.

Two candidates remain, neither confirmed. A newest reading is evaluated, and its block is later lost, so that the checker's query lacks it. Or a rollback separates the checkpoint from the stored readings.

The unrestricted test found other faults, which are fixed:

- A short excursion after a gap became the peak of the persistent alarm before it.
- After two replacements with no value between them, the new offset correction applied twice.
- Closed alarms were forgotten too early (see M8).
- A newest reading was forgotten although its block of one second had arrived, and so was missing until the next catch-up.
- A batch skipped one installation's normal block, although another's in the same batch raised the condition.

After these fixes, seeds 0 to 20,999 pass.

## A count that is one too high after a rollback
`test_random_branches_merge` with 1,240 further seeds found one history that counted 3 occurrences for 2. The owner gave a new alarm the other branch's id, although an earlier alarm of its own had that id. The merge then lost the earlier one, and did not subtract its occurrence. Such an alarm now keeps its id until the merge (seed 517).

That needs acknowledgements and the merge, so it does not explain seed 7302.

Another history had one event twice in the log (seed 1262). The range in which chunks are compared ended with the own branch, and now includes the end of the other.

## A merge counted a reading that arrived again

A further test of arrival order, with batches, repeated newest readings and failovers to old checkpoints, found no difference in 11,699 seeds.

**Cause.** A merge takes the greater count of the two branches, and assumes that the own branch has evaluated all that the other has. But a newest reading is overwritten by the next one. Its occurrence came with the other branch's count, and was added again when its block arrived. Random histories of that kind counted too many in 19 of 60 seeds, by one in each that was read. The same happened to blocks whose replica returned after the merge had stopped waiting for a read quorum.

**Fix.** An event has the reading that caused it, and the owner evaluates those readings before it merges. All of 300 seeds then pass. Subtracting the adopted occurrences from later ones was rejected: it would hide a real occurrence that the other branch never saw.

**Cost.** About 15 bytes per event of a value.

**Left.** Several occurrences in one block share an event. If that block returns over 60 s after its event, all but the first can count twice.

**Tests.** The last two of `tests/alarms/test_branches.py`.
