# N218: an argument that is not UTF-8 gave a traceback

**Found by** a model that tested the operator's tools, with `--reason`.

**Cause.** Python decodes such bytes to lone surrogates, which no encoder accepts.

**Fix.** Every command refuses such text with exit status 2 before it runs. Paths are exempt, since an inventory with a Latin-1 name can be read (`import` refuses such a recording). A command that must encode such a path exits 1 with a message.

**Test.** `tests/client/test_text_arguments.py`.
