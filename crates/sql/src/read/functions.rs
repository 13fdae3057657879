//! Our streams, expressions and exact sums, in the shapes that DataFusion calls.

use std::collections::HashSet;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, RecordBatchOptions};
use arrow::compute::partition;
use arrow::datatypes::{DataType, Field, FieldRef, SchemaRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::function::{PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, ColumnarValue, Expr, PartitionEvaluator, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
    Signature, Volatility, WindowUDF, WindowUDFImpl, create_udaf, create_udf,
};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::PartitionStream;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use seamline_core::memory::metered;
use seamline_core::terms::{self, Term};

use super::evaluator::Evaluator;
use super::{Batches, external};
use crate::rel::Window;
use crate::scalar::{Frame, Scalar, WindowFunction};
use crate::value::rows::Rows;
use crate::value::{Lists, Type};

/// A stream that is already open.
pub struct Opened {
    pub schema: SchemaRef,
    pub batches: Mutex<Option<Batches>>,
}

impl fmt::Debug for Opened {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Opened")
    }
}

impl PartitionStream for Opened {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, context: Arc<TaskContext>) -> SendableRecordBatchStream {
        let schema = self.schema.clone();
        let batches = self.batches.lock().take().expect("a leaf runs once").map(move |batch| -> Result<_> {
            let (_, columns, rows) = batch.map_err(external)?.into_parts();
            Ok(RecordBatch::try_new_with_options(
                schema.clone(),
                columns,
                &RecordBatchOptions::new().with_row_count(Some(rows)),
            )?)
        });
        // A nested loop join repeats a row for a whole batch of its input, however large that is.
        let max_rows = context.session_config().batch_size();
        let slices = batches.map_ok(move |batch: RecordBatch| {
            let (rows, starts) = (batch.num_rows(), (0..batch.num_rows()).step_by(max_rows));
            stream::iter(starts.map(move |start| Ok(batch.slice(start, max_rows.min(rows - start)))))
        });
        Box::pin(RecordBatchStreamAdapter::new(self.schema.clone(), slices.try_flatten()))
    }
}

struct Opaque(Evaluator, Signature);

impl fmt::Debug for Opaque {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.scalar.fmt(f)
    }
}

impl PartialEq for Opaque {
    fn eq(&self, other: &Self) -> bool {
        self.0.scalar == other.0.scalar
    }
}

impl Eq for Opaque {}

impl Hash for Opaque {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.scalar.hash(state);
    }
}

/// A closed scalar as a function. It is called volatile so that it runs just where it was put.
pub fn opaque(scalar: Scalar) -> ScalarUDF {
    let takes_nothing = scalar.columns().is_empty();
    let signature = if takes_nothing { Signature::nullary } else { Signature::variadic_any };
    Opaque(Evaluator::new(scalar), signature(Volatility::Volatile)).into()
}

impl ScalarUDFImpl for Opaque {
    fn name(&self) -> &str {
        "scalar"
    }

    fn signature(&self) -> &Signature {
        &self.1
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.0.scalar.ty.data_type())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let columns =
            call.args.into_iter().map(|column| column.into_array(call.number_rows)).collect::<Result<Vec<_>>>()?;
        self.0.evaluate(&columns, call.number_rows).map(ColumnarValue::Array).map_err(external)
    }
}

/// A window function of ours. Its arguments are a 0, then the window's own and its ends, then the keys of its order.
pub fn opaque_window(window: &Window, ty: Type) -> WindowUDF {
    let own = window.arguments.len() + window.ends.len();
    let call = OfPartition { function: window.function, frame: window.frame, own, ty };
    OpaqueWindow(call, Signature::variadic_any(Volatility::Volatile)).into()
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct OpaqueWindow(OfPartition, Signature);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct OfPartition {
    function: WindowFunction,
    frame: Frame,
    own: usize,
    ty: Type,
}

impl WindowUDFImpl for OpaqueWindow {
    fn name(&self) -> &str {
        "window"
    }

    fn signature(&self) -> &Signature {
        &self.1
    }

    fn partition_evaluator(&self, _: PartitionEvaluatorArgs) -> Result<Box<dyn PartitionEvaluator>> {
        Ok(Box::new(self.0))
    }

    fn field(&self, field: WindowUDFFieldArgs) -> Result<FieldRef> {
        Ok(Field::new(field.name(), self.0.ty.data_type(), true).into())
    }
}

impl PartitionEvaluator for OfPartition {
    fn evaluate_all(&mut self, values: &[ArrayRef], _: usize) -> Result<ArrayRef> {
        let (own, order) = values[1..].split_at(self.own);
        let peers = (0..).zip(partition(&[&values[..1], order].concat())?.ranges());
        let peers =
            Int64Array::from_iter_values(Vec::from_iter(peers.flat_map(|(number, rows)| rows.map(move |_| number))));
        let arguments = [&[values[0].clone(), Arc::new(peers)], own].concat();
        metered(|| self.function.apply(self.frame, Rows(&arguments, self.ty))).flatten().map_err(external)
    }
}

/// `value`, which has this type, with each batch of it shown to `inspect` on its way.
pub fn inspected(
    value: Expr,
    ty: DataType,
    inspect: impl Fn(&ArrayRef) -> seamline_core::Result<()> + Send + Sync + 'static,
) -> Expr {
    let pass = move |arguments: &[ColumnarValue]| {
        inspect(&arguments[0].to_array(1)?).map_err(external)?;
        Ok(arguments[0].clone())
    };
    create_udf("inspected", vec![ty.clone()], ty, Volatility::Volatile, Arc::new(pass)).call(vec![value])
}

/// Our arrays of this type as Arrow's lists. NULL has no elements.
pub fn as_list(ty: Type) -> ScalarUDF {
    let convert = move |arrays: &[ColumnarValue]| {
        let arrays = arrays[0].to_array(1)?;
        Ok(ColumnarValue::Array(metered(|| Lists::new(ty, &arrays)).flatten().map_err(external)?.into_arrow()))
    };
    create_udf("as_list", vec![DataType::Utf8], ty.list_type(), Volatility::Volatile, Arc::new(convert))
}

/// The sum of a column of terms.
pub fn sum_of_terms() -> Arc<AggregateUDF> {
    Arc::new(create_udaf(
        "sum_of_terms",
        vec![DataType::Binary],
        Arc::new(DataType::Binary),
        Volatility::Immutable,
        Arc::new(|call| Ok(Box::new(Sum { seen: call.is_distinct.then(HashSet::new), ..Sum::default() }))),
        Arc::new(vec![DataType::Binary]),
    ))
}

#[derive(Debug, Default)]
struct Sum {
    /// In order of bucket.
    terms: Vec<Term>,
    count: i128,
    /// The values so far, if each is to count once.
    seen: Option<HashSet<Vec<u8>>>,
}

impl Sum {
    fn add(&mut self, value: &[u8], sign: i128) {
        if self.seen.as_mut().is_some_and(|seen| !seen.insert(value.to_vec())) {
            return;
        }
        self.count += sign;
        for (bucket, amount) in terms::decode(value) {
            match self.terms.binary_search_by_key(&bucket, |term| term.0) {
                Ok(index) => self.terms[index].1 += sign * amount,
                Err(index) => self.terms.insert(index, (bucket, sign * amount)),
            }
        }
    }
}

impl Accumulator for Sum {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        values[0].as_binary::<i32>().iter().flatten().for_each(|value| self.add(value, 1));
        Ok(())
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        values[0].as_binary::<i32>().iter().flatten().for_each(|value| self.add(value, -1));
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let mut bytes = Vec::new();
        terms::encode(&mut self.terms, &mut bytes);
        Ok(ScalarValue::Binary((self.count > 0).then_some(bytes)))
    }

    /// The values that make up the sum so far: the distinct ones, or else just the sum.
    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let values = match (self.evaluate()?, self.seen.take()) {
            (_, Some(seen)) => seen.into_iter().collect(),
            (ScalarValue::Binary(Some(sum)), _) => vec![sum],
            _ => Vec::new(),
        };
        Ok(vec![ScalarValue::Binary(Some(postcard::to_stdvec(&values).expect("writing to memory")))])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        for state in states[0].as_binary::<i32>().iter().flatten() {
            postcard::from_bytes::<Vec<&[u8]>>(state)
                .expect("our own state")
                .iter()
                .for_each(|value| self.add(value, 1));
        }
        Ok(())
    }

    fn size(&self) -> usize {
        size_of_val(self) + size_of_val(self.terms.as_slice()) + self.seen.as_ref().map_or(0, |seen| seen.len() * 64)
    }
}
