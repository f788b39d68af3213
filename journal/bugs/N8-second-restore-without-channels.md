# N8: a second restore exited 0 without the notification channels

Found by a model that tested restores. The first restore lacked the radio key and advised another. After any change in
between, that one exited 0 and restored no channel, because the node's configuration was newer.

A stopped node cannot safely edit a generation that the cluster has chosen, so the channels are not merged in. The first restore
now marks its configuration, and says to repeat it before a node starts. A later one exits 1 until the credentials are set
again, which is the operator's cost.

`test_second_restore_reports_credentials_that_a_later_change_keeps_out` shows it. The script exits 0.
