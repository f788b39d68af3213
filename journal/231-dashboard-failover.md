# Blank pages, and dialogs during a failover

## Blank pages
Three causes, found by reading the code:
- `api.js` awaited `/session` at module level. One failed request or file stopped all scripts, including those that warn.
- A tab that moved deleted the key cookie. Cookies ignore ports, so on one host it also signed out a tab that was loading from the destination.
- The destination was in local storage, which is per port, and the key in a cookie, which is per host. They could disagree.

The page now contains the session and the other nodes, so it can move before any request has succeeded. An inline script, admitted by its hash, reports a failed file and reloads once the node answers; a separate file could fail too. The key is deleted only on a move to another host, and the destination is a cookie.

## Dialogs
Only the last option was built.

| Option | Why not |
|---|---|
| Stay while a dialog is open | A forgotten dialog keeps the page on a dead node. |
| Submit to another node from the old page | The API would need cross-origin credentials. |
| Reopen the dialog on the new node | Each dialog would need a serialized form. An acknowledgement would cover occurrences that the operator had not seen. |
| Carry the edited fields, and fill them in when the user reopens the dialog | Chosen. It is one module, and also serves Back and an expired token. |

Only edited fields are carried, so that a draft cannot undo a colleague's change of another field.

## Shelves
A request that finds another user's shelf becomes a comment, like a second acknowledgement. An optional precondition would have protected only the dashboard, and not the command.
