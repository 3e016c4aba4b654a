# `certificate`, `validate` and `fleet` accepted unusable input

**Found by** the independent operator test.

**Symptom.** All exited 0: with a key overwritten, with certificates that `ca.crt` did not verify, with two
radars on one port, and with "1,200" read as 1.2.

**Cause.** Requests were keyed by the certificate alone, `ca.crt` was never read, only API ports were
compared, and short column names skipped the test for an ambiguous comma.

**Fix.** Each case is refused with its cause.

**Test.** `two_certificates_cannot_share_a_key_file`, `the_certificate_of_another_authority_is_refused`,
`two_nodes_on_one_host_share_only_multicast_and_tcp_inputs`,
`each_error_in_a_key_column_names_its_line_and_key`.
