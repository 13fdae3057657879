//! Columns from producers and from `COPY`.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, AsArray, Date32Array, Decimal128Array, Float64Array, Int32Array, Int64Array, StringArray,
};
use arrow::datatypes::Float64Type;
use seamline_sql::{Target, Type};

use crate::{Memory, execute};

#[test]
fn a_column_that_sql_could_not_have_written_is_refused() {
    let price = Type::Decimal { precision: 4, scale: 2, declared: true };
    let cases: [(Type, ArrayRef, &str); 5] = [
        (Type::Int, Arc::new(Int64Array::from(vec![1])), "42804"),
        (Type::Varchar(Some(2)), Arc::new(StringArray::from(vec!["éé", "abc"])), "22001"),
        (Type::Text, Arc::new(StringArray::from(vec!["a\0"])), "22021"),
        (price, Arc::new(Decimal128Array::from(vec![10_000]).with_precision_and_scale(4, 2).unwrap()), "22003"),
        (Type::Date, Arc::new(Date32Array::from(vec![i32::MAX])), "22008"),
    ];
    for (ty, column, state) in cases {
        assert_eq!(ty.accept(&column).unwrap_err().state.as_str(), state, "{ty}");
    }
    assert_eq!(Type::Int.parse([Some("1"), None, Some("x"), Some("2")]).unwrap_err().0, 2);
}

#[tokio::test]
async fn equal_keys_are_stored_alike_and_only_a_delete_may_lack_values() {
    let mut memory = Memory::default();
    execute(&mut memory, "CREATE TABLE t (k float8 PRIMARY KEY, n int NOT NULL)").await.unwrap();
    let target = Target::find(&memory.catalog, "t").unwrap();
    let keys: ArrayRef = Arc::new(Float64Array::from(vec![-0.0, -f64::NAN]));
    let columns = vec![Type::Double.accept(&keys).unwrap(), Arc::new(Int32Array::from(vec![Some(1), None]))];

    let put = target.put(columns.clone(), vec![false, true]).unwrap();
    let stored: Vec<_> =
        put.rows.column(0).as_primitive::<Float64Type>().values().iter().map(|key| key.to_bits()).collect();
    assert_eq!(stored, [0, f64::NAN.to_bits()]);

    let (row, error) = target.put(columns, Vec::new()).unwrap_err();
    assert_eq!((row, error.state.as_str()), (1, "23502"));
}
