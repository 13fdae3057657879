# `COPY` called a Delta Lake table damaged if a partition column had been widened

- **Found by.** A tester, a model, on logs that were made by hand.
- **Showed as.** `22P04` after `decimal(5,2)` became `decimal(9,4)`, an integer a decimal, or a date a timestamp.
- **Cause.** A partition's value keeps its text in the log. Both the kernel's scan and `COPY` parsed it by the new type, whose text differs.
- **Fix.** The scan leaves the values alone. A text that isn't of the present type is read as one of the types that widen to it.
- **Elsewhere.** Integers that become wider, or doubles, keep their text. Iceberg's partition values are typed.
- **Test.** `test_older_partitions_are_read_in_the_widened_types`.
