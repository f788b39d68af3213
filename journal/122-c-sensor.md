# A sensor in C from the specification

## Problem
Nothing showed that a sensor fits 4 KiB of RAM, or that `docs/protocol.md` was enough to build one.

## Method
The codec and the format 2 packets were written from the page, before reading their Python. The flash layout and the UDP envelope are not independent: they have the same author as the Python ones. A differential test then gave both sensors the same random beacons.

## Keeping it small
| Item | Choice |
|---|---|
| A body can have thousands of bytes | The range coder keeps a window of its output and counts the rest. A fragment encodes the block again. |
| A beacon can have any number of own grants | Only the beacon's bytes are kept, and parsed again in each second. |

State and deepest stack are 3,440 bytes on x86-64.

## Where the page was not enough
The three body coders matched on the first run, and the lanes needed no change. The test found five differences, all now on the page:

- A report's body is padded for its tag, but not in the packet. With 45 tag bits the C sensor thought that a report did not fit.
- A setup that gets no cell is not applied.
- An acknowledgement that ends before the oldest sample is not stored.
- An introduction needs 4 bytes more than `min_size`.
- Some slot levels put a cell before the start of its second.
