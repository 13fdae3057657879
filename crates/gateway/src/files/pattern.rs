//! Which files a path with wildcards stands for.

/// What follows the folder in which a search begins, by segment.
pub struct Pattern {
    segments: Vec<String>,
    /// Whether it passes over files such as `_SUCCESS`, as every pattern does over such folders.
    is_whole_folder: bool,
}

impl Pattern {
    /// Cuts a path before its first segment with a wildcard, if it has one.
    pub fn split(path: &str) -> (&str, Option<Self>) {
        let Some(slash) = path.find(['*', '?']).and_then(|wildcard| path[..wildcard].rfind('/')) else {
            return (path.trim_end_matches('/'), None);
        };
        let segments = path[slash + 1..].split('/').map(String::from).collect();
        (&path[..slash], Some(Self { segments, is_whole_folder: false }))
    }

    /// All of a folder's files, but for those that Spark and Hive keep beside the data, such as `_SUCCESS`.
    pub fn whole_folder() -> Self {
        Self { segments: vec!["**".into()], is_whole_folder: true }
    }

    /// Whether it stands for the file with this relative path.
    pub fn matches(&self, path: &str) -> bool {
        self.reached_by(path, !self.is_whole_folder)[self.segments.len()]
    }

    /// Whether it may stand for any file in the folder with this relative path.
    pub fn enters(&self, path: &str) -> bool {
        self.reached_by(path, false)[..self.segments.len()].contains(&true)
    }

    fn reached_by(&self, path: &str, takes_any_file: bool) -> Vec<bool> {
        let file = takes_any_file.then(|| path.matches('/').count());
        let takes = |segment: &String, &(depth, name): &(usize, &str)| {
            // Spark's `_temporary` has second copies of rows. A partition's name, such as `_day=1`, may begin alike.
            let hidden: &[char] = if Some(depth) == file || name.contains('=') { &['.'] } else { &['.', '_'] };
            let is_hidden = name.starts_with(hidden) && !segment.starts_with(hidden);
            let letters = Vec::from_iter(segment.chars());
            let takes = |letter: &char, given: &char| letter == given || matches!(letter, '*' | '?');
            !is_hidden && reached(&letters, name.chars(), |&letter| letter == '*', takes)[letters.len()]
        };
        reached(&self.segments, path.split('/').enumerate(), |segment| segment == "**", takes)
    }
}

/// For each prefix of a `pattern`, whether the `input` can end there. An item that `repeats` takes any number of the input's.
fn reached<P, T>(
    pattern: &[P],
    mut input: impl Iterator<Item = T>,
    repeats: impl Fn(&P) -> bool,
    takes: impl Fn(&P, &T) -> bool,
) -> Vec<bool> {
    let mut places = Vec::from_iter((0..=pattern.len()).map(|place| place == 0));
    loop {
        (0..pattern.len()).for_each(|place| places[place + 1] |= places[place] && repeats(&pattern[place]));
        let Some(item) = input.next() else { return places };
        let mut next = vec![false; places.len()];
        for place in (0..pattern.len()).filter(|&place| places[place] && takes(&pattern[place], &item)) {
            next[place + usize::from(!repeats(&pattern[place]))] = true;
        }
        places = next;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_star_stays_within_a_name_and_two_cross_folders() {
        for (path, matched, others) in [
            ("/d/*.csv", &["a.csv", "_a.csv.csv"][..], &["a.csv.gz", "x/a.csv", ".a.csv"][..]),
            ("/d/**/a?", &["a1", "x/y/aé", "_k=1/a1"], &["a", "x/a12", ".x/a1", "_temporary/0/a1"]),
            ("/d/y=*/.*", &["y=1/.a"], &["y=1/a", "y=1"]),
        ] {
            let ("/d", Some(pattern)) = Pattern::split(path) else { panic!("{path}") };
            assert!(
                matched.iter().all(|it| pattern.matches(it)) && !others.iter().any(|it| pattern.matches(it)),
                "{path}"
            );
        }
        let folder = Pattern::whole_folder();
        assert!(
            folder.matches("x/a") && folder.enters("x") && !folder.matches("_SUCCESS") && !folder.enters("_temporary")
        );
    }
}
