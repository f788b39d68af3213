# Review of the changes to fault tests since `5d861fb`
