//! What reading a relation in place, or through a shared index, must not cost.

use seamline_core::RelationId;
use seamline_core::catalog::Placement;
use seamline_core::plan::{JoinKind, Plan};
use seamline_model::{Op, PROCESSOR_TIME};

use crate::cluster::{Cluster, for_seeds};

fn scan(relation: RelationId) -> Box<Plan> {
    Box::new(Plan::Scan { relation, columns: vec![0, 1] })
}

#[test]
fn an_update_of_a_column_that_a_join_does_not_use_forms_no_pairs() {
    for_seeds(5, |seed| async move {
        let mut cluster = Cluster::start(seed, 2, 4).await;
        let [facts, names] = [(); 2].map(|()| cluster.create_table(3, &[0]));
        let write = |cluster: &mut Cluster, used, unused| {
            cluster.put(facts, (0..50).map(|key| (vec![Some(key), Some(7), Some(unused)], false)).collect());
            cluster.put(names, vec![(vec![Some(7), Some(used), Some(unused)], false)]);
        };
        write(&mut cluster, 0, 0);
        let (left, right) = (scan(facts), scan(names));
        let pairs = Plan::Join { left, right, kind: JoinKind::Inner, on: vec![(1, 0)], condition: None };
        cluster.create_view(Plan::Project(Box::new(pairs), vec![Op::Slow(1).of(&[3])]), None, Placement::Owner);
        cluster.finish_backfills().await;

        let began = PROCESSOR_TIME.get();
        write(&mut cluster, 0, 1);
        cluster.commit().await;
        assert_eq!(PROCESSOR_TIME.get(), began);
        write(&mut cluster, 1, 1);
        cluster.commit().await;
        assert_eq!((PROCESSOR_TIME.get() - began).as_millis(), 100);
    });
}
