# N260: the error for a path that is not UTF-8 showed the new admin token

**Found by** a model that tested the fixes of the operator's tools, with `cluster init` and a Latin-1 directory name. A Latin-1 working directory still gave a traceback.

**Cause.** N218's message printed the text that could not be encoded, here the whole client settings file. Its handler was installed only if an argument was not UTF-8.

**Fix.** The message names the arguments, or the working directory, that are not UTF-8. Either installs the handler.

**Unchanged.** The failed `init` leaves its unfinished directory, which must be deleted. A UTF-8 symbolic link to such a directory is not detected.

**Test.** `test_error_names_the_path_and_no_token` in `tests/client/test_text_arguments.py`.
