# A bit that flipped between two nodes changed a row

- **Showed as.** `pay 900 dollars`, acknowledged and stored, for `pay 100 dollars`, without TLS.
- **Found by.** The audit of `ea64f08`.
- **Cause.** Messages had no checksum.
- **Fix.** Each has a CRC-32 of its body, and one of its header, since a wrong length would stall the link. A wrong one breaks the link.
- **Also checked.** Definitions on their way to the leader were changed too. The handshake is signed. Entries of the log and objects already
  had checksums.
- **Cost.** Eight bytes for each message, and a CRC-32 at each end. The protocol has changed.
- **Tests.** `test_a_bit_that_flips_between_two_workers_changes_no_row`. `no_message_arrives_with_any_of_its_bits_flipped`.
