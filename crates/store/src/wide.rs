//! Loops that are compiled once for each width of vector, and chosen by the processor that runs them. So one binary
//! runs anywhere.

/// Wraps a function. Only what is inlined into it gains, so it should hold the loop itself.
macro_rules! wide {
    ($function:item) => {
        #[multiversion::multiversion(targets(
            "x86_64+avx512f+avx512bw+avx512dq+avx512vl+bmi1+bmi2",
            "x86_64+avx2+bmi1+bmi2"
        ))]
        $function
    };
}

pub(crate) use wide;
