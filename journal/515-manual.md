# The manual and the reference

## Problem

`docs/` had 66,000 words in 43 pages, and the changelog 9,800. Each fix had added its special case to a page, in
ever more compressed sentences. An engineer who wanted to set a limit got 4,169 words, in which the delay of an
L or H alarm was a clause under "Late readings". Measurements stood in 15 pages.

## Options

| Option | Result |
|---|---|
| Shorten each page | Not tried beyond the first pages. They follow the code's packages, so one task, such as a restore, spanned six. |
| Move everything to a reference, and write a short manual on top | Rejected: the total would grow, and each fact would stand twice. |
| Write pages by reader and task, and keep a fact only if a reader acts on it | Chosen |

A fact stayed if it is a reason, a limit that bears on a decision, a format, a method or an upgrade step.
Options are left to `--help`, fields to `/openapi.json`, and the scheduler's and replication's rules to the
docstrings and to this journal. The former pages are at `540c16ed`.

`wc -w`, which counts the bars of tables, gives about 13,000 words for the manual and 18,000 for the reference,
the design and the figures. The radio protocol and the flash layout are 8,200 of those, and are unchanged: every
sentence of them is needed to build a sensor. The changelog has 2,400, mostly upgrade steps.

## What running it showed

The commands ran on three local nodes with a gateway, an edge and two sensor processes, with a directory in place
of S3 and local receivers. That included an outage of all nodes, a restore, a rehearsal, a forced recovery, a
replaced node and a rotation of the authorities. The draft was wrong or silent on these points:

- The rehearsal of a restore ends with an error about the radio key, although it has succeeded.
- `abandon-backlog` is refused while an edge may hold the backlog.
- `entry withdraw` of a corrected value leaves no value. Only `loads withdraw` restores the former one.
- `duplicate_device` outlasted the inclusion of its device by nine minutes, which `8469c100` fixed.
- Generated scenarios begin in 2027, so the examples' periods were empty.

Not run: the steps with systemd and `rsync`, email, and Grafana, of which no package was available. The Grafana
recipe follows the Infinity plugin's documentation, and a test sends its URL to a node.
