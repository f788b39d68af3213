# Tokens limited to dams

## Problem
About forty routes return or change data of a dam, and more are being added. A limit that each route must remember to check fails open.

## Options
| Option | Objection |
|---|---|
| Add `dam=` to the query in a middleware | Bodies, cursors, alarm ids and rule names select too, and a route that ignores the parameter leaks silently. |
| Filter each response by its `dam` fields | Readings have none, streams are encoded incrementally, and it does not cover writes. |
| A catalog for each token | It covers selections only, and costs an index of the inventory for each set of dams. |
| **A route takes the caller's scope as a parameter, or is closed** | A route can still take the scope and misuse it. A test therefore requests every readable route of the schema, and searches the responses for the other dam's names. |

A cursor is client input, so its selection is restricted like any other. The restriction is a `dam` selector rather than a list of sensors, so it also holds for sensors that are added to a link during a stream.

The log needed a change of its own. A rule that moved between two dams was logged without a dam, and so matched every third one. Such an entry now matches only its old and its new selectors.
