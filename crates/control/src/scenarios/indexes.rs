use seamline_core::SqlState;
use seamline_core::catalog::Column;
use seamline_core::index::{Index, IndexCandidate};

use super::*;

const TABLE: RelationId = RelationId(2);

/// The table has id 2, and three columns.
fn with_table() -> Story {
    let mut story = Story::running(true);
    let column = Column {
        name: "c".into(),
        data_type: arrow::datatypes::DataType::Int64,
        sql_type: "bigint".into(),
        not_null: false,
        default: None,
        collation: None,
    };
    let kind = Kind::Table { key: Vec::new() };
    let relation = Relation::new("t".into(), vec![column; 3], kind);
    story
        .command(Command::Create { relation, if_not_exists: false })
        .finish_stages("a", 2)
        .finish_stages("b", 2)
        .skip();
    story
}

impl Story {
    /// A view that wants this column of the table by its first.
    fn index_candidate(&mut self, name: &str, column: usize, is_filtered: bool) -> &mut Self {
        let index_candidates = vec![IndexCandidate {
            index: Index::new(TABLE, vec![0], &[], [column]),
            is_filtered,
            supply: Supply::Open,
            fraction: None,
            skew: None,
        }];
        let view = View {
            index_candidates,
            ..View::new(Default::default(), Plan::Scan { relation: TABLE, columns: Vec::new() })
        };
        let relation = Relation::new(name.into(), Vec::new(), Kind::View(view));
        self.command(Command::Create { relation, if_not_exists: false })
    }
}

#[test]
fn a_wider_index_takes_over_the_readers_of_a_narrower_one() {
    let mut story = with_table();
    story.index_candidate("u", 1, false);
    story.expect("3! +u u:own u:stage0; 4 u:stage1; 5 u:ready; committed 3; ok; 6! u:publish; committed 6");
    story.index_candidate("v", 1, true);
    story.expect("7! +v v:shares4 v:stage0; 8 v:stage1; 9 v:ready; committed 7; ok; 10!; committed 10");
    story.index_candidate("w", 2, false).wait(250);
    story.expect("11! +w w:own w:stage0; 12 w:stage1; 13 w:ready; committed 11; ok; 14! w:publish; 15 u:shares7 v:shares7 -; committed 14; 16");
}

#[test]
fn a_view_waits_for_an_index_that_is_being_built_but_only_at_full_speed() {
    let state = |story: &Story, name| story.catalog.find(name).unwrap().1.view().unwrap().state.clone();
    let mut story = with_table();
    story
        .finish_stages("a", 0)
        .index_candidate("u", 1, false)
        .index_candidate("v", 1, true)
        .index_candidate("w", 2, false)
        .wait(1000);
    let started = ViewState::Backfilling { stage: 0 };
    assert_eq!([state(&story, "v"), state(&story, "w")], [ViewState::Queued, started.clone()]);
    for name in ["u", "w"] {
        assert_eq!(state(&story, "v"), ViewState::Queued);
        story.command(Command::SetRateLimit(name.into(), Some(0)));
    }
    assert_eq!(state(&story, "v"), started);
}

/// Each filter leaves a fifth of the rows.
#[test]
fn filtered_views_keep_copies_until_those_are_worth_an_index() {
    let mut story = with_table();
    let is_private = ["u", "v", "w", "x", "y"].map(|name| {
        let (_, view) = story.index_candidate(name, 1, true).committed.find(name).unwrap();
        view.view().unwrap().index_candidates[0].supply == Supply::Private
    });
    assert_eq!(is_private, [true, true, true, false, false]);
}

#[test]
fn one_filtered_view_does_not_widen_an_index() {
    let mut story = with_table();
    let (_, view) = story.index_candidate("u", 1, false).index_candidate("v", 2, true).committed.find("v").unwrap();
    assert_eq!(view.view().unwrap().index_candidates[0].supply, Supply::Private);
}

#[test]
fn a_view_that_is_refused_on_a_shared_index_is_told_how_to_do_without() {
    let mut story = with_table();
    story.index_candidate("u", 1, false);
    story.symptoms(|_, report| {
        report.builds.iter_mut().for_each(|build| build.hopeless = Some(SqlState::REFUSED.error("too much")))
    });
    let state = &story.index_candidate("v", 1, true).committed.find("v").unwrap().1.view().unwrap().state;
    assert!(matches!(state, ViewState::Failed(reason) if reason.message.contains("share_indexes")), "{state:?}");
}

#[test]
fn the_readers_of_an_index_are_built_anew_whether_that_is_rebuilt_or_fails() {
    let (reader, index) = (RelationId(3), RelationId(4));
    let mut story = with_table();
    story.index_candidate("u", 1, false);
    for state in [SqlState::CORRUPT, SqlState::REFUSED] {
        let mended = crate::builds::mend(&story.committed, &[(index, state.error("stuck"))].into());
        let is_queued =
            |view| mended.iter().any(|it| matches!(it, &Definition::SetState(id, ViewState::Queued) if id == view));
        assert!(is_queued(index) == (state == SqlState::CORRUPT) && is_queued(reader), "{state:?}: {mended:?}");
    }
}

#[test]
fn an_index_that_is_cancelled_just_before_its_commit_stays_for_the_views_that_have_begun_to_read_it() {
    let (mut story, index) = (with_table(), RelationId(3));
    let table = story.catalog.get(TABLE).unwrap();
    let relation = Relation::of_index("i".into(), Index::new(TABLE, vec![0], &[], [1]), table);
    story
        .stall(UPLOADS)
        .command(Command::Flush)
        .wait(1000)
        .command(Command::Create { relation, if_not_exists: false })
        .wait(1000);
    story.index_candidate("v", 1, false).command(Command::Cancel(index)).resume().wait(1000);
    assert!(story.committed.find("v").unwrap().1.view().unwrap().shared().eq([index]));
    assert!(story.committed.get(index).is_some_and(|index| !index.is_named()));
}
