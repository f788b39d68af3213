# N214: a stream continued after *Sign out*

**Found by** a model that tested the clients.

**Symptom.** A tab that had opened `/api/v1/stream` with its session cookie kept getting rows.

**Cause.** Each part of a response checked the token, but not the session.

**Fix.** It checks both.

**Test.** `test_sign_out_ends_a_stream_of_another_tab`.
