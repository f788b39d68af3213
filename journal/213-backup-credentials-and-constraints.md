# Credentials in backups, and constraints on the trust anchor

## Backups

A backup leaves the node's machine, and had webhook URLs and secrets and the SMTP and MQTT passwords as plain text.

| Option | Objection |
|---|---|
| Omit the channels | A restored cluster would notify nobody. |
| A passphrase or a new key file | Off by default, or missing from existing offline copies. |
| Encrypt the whole configuration | An offline copy from before `rotate-radio-key` would make the backup useless. |
| Use the first radio key, which every copy has | That is the key of a stolen disk. |
| **Encrypt the channels and the broker under the newest radio key** | With an older key, a restore omits them and says so. |

Such a partial configuration gets a version 1 ns older. Otherwise two nodes could hold one version with different
content, and a second restore with the right key would change nothing.

## Name constraints

They are on the trust anchor, where RFC 5280 makes them optional. The usual remedy is a root whose key is discarded,
and a constrained intermediate that the nodes serve. It was not built:

- Without the root's key, a change of the hosts needs a new root. Adding a node could append one, but refusing a
  removed node means dropping the old root, so every node needs a new chain and every consumer the new file at the same
  time. Today an earlier `ca.pem` stays valid.
- A root per node avoids that, and makes a browser import up to 40 authorities.
- Keeping the root's key beside the authority's protects nothing.

The manual now states the condition. Chromium's description of the policy `EnforceLocalAnchorConstraintsEnabled` is the
source for version 112, and `tests/control/test_access.py` shows OpenSSL's behaviour. No other client was checked.
