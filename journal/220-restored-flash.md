# A restored flash file

An older copy of a flash looks exactly like downtime, so the seconds sampled after the copy were delivered as `no_reading`.

| Option | Verdict |
|---|---|
| Every gap across a restart is `lost` | The only complete answer. But every reboot would claim a loss, and a loss is declared only once all replicas have reported, so a restart would stall a stream while a node is down. Not built. |
| The collector notices | It knows only what it heard. The seconds in question are those that it did not hear. Not built. |
| Compare the file's mtime with its ctime | A plain `cp` sets both. Not built. |
| Store the inode and the time of the last write in the file, and compare them with `fstat` | Chosen. No program can set ctime, and the layout needs no new version. |

The errors are conservative: `chown` or `mv` turns the next downtime into `lost`. A restored disk image brings back the inode too, and nothing on that disk can show it; the docs ask for a `touch`. The mark costs one more page write per second.

With real processes, the series of a restore and then an ordinary restart was 66 `ok`, 16 `lost`, 9 `ok`, 6 `no_reading`, 7 `ok`.
