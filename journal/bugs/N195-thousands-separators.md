# N195: `import` read a value 1,000 times too large or too small

**Found by** a model that tested the clients.

**Symptom.** One typed `412.365` among `412,35` became 412365. In a file of integers, `1.000` after `999` became 1.0. Both exited 0.

**Cause.** Any cell that ruled out the other decimal separator counted as evidence of digit groups, even one without a group. A file without commas was not examined at all.

**Fix.** Only a cell that has a group, such as `1.204,5`, is evidence of groups. A file that commas do not delimit is ambiguous if a column mixes `999` with `1.000`, and no cell shows a decimal point.

**Rejected.** Asking for `--decimal` whenever all values have three decimals. Loggers write such files, and nothing in them suggests groups. So a file in which every value is a grouped integer is still read with decimal points, as `docs/import.md` states.

**Test.** `test_a_possible_thousands_separator_needs_evidence`.

**Second find.** A model that tested the fix put `rain, wind` in a comment, which skipped the check of `1.000`. It now runs whenever the point is chosen (`test_a_comment_is_no_evidence_of_a_decimal_point`).
