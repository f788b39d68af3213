# N153: a command with `--force` gave up a configuration and exited with status 2

A lead of a model that tested the core. With one of three nodes unreachable and the others not recovered,
`remove-node` of an unknown node with `--force` exited 2, but the next change no longer waited for the third node.

## Cause

The node forced the recovery before it applied the command. `replace-node` forced it with an empty command, before
it had looked at its arguments.

## Fix

The node first applies the command to the newest reachable copy, and forces nothing if that refuses it. `replace-node`
forces the command that adds the successor. A concurrent command can still cause a refusal after the check.

## Test

`tests/processes/test_forced_refusal.py`.
