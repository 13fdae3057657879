//! The evaluator.
//!
//! A row fails only by an expression that SQL would have evaluated for that row. So an argument of `AND`, `OR`, `CASE`
//! or `COALESCE` that can fail is shown just the rows that reach it, as is a costly one. A cheap one is quicker to run on them all.

use std::hash::Hash;
use std::hint::select_unpredictable;
use std::sync::Arc;

use arrow::array::{Array, ArrayData, ArrayRef, AsArray, BooleanArray, UInt32Array, make_array, new_empty_array};
use arrow::buffer::{BooleanBuffer, Buffer};
use arrow::compute::{and_kleene, concat, filter, is_null, not, or_kleene};
use arrow::datatypes::{ArrowNativeType, DataType};
use datafusion::common::HashSet;
use recursive::recursive;
use seamline_core::cancel::checkpoint;
use seamline_core::dictionary::{as_encoded, decode, used_entries};
use seamline_core::take::take;
use seamline_core::{Result, SqlState};

use super::compare::{are_among, compare};
use super::sums::{numerics_to_terms, small_numerics_to_terms, wide_numerics_to_terms};
use super::{
    Arithmetic, Calendar, Comparison, Function, Math, Node, Scalar, Strings, Sums, cast, days, members, packed,
    position, small_numerics,
};
use crate::error::DATA_EXCEPTION;
use crate::value::letters::Ctype;
use crate::value::rows::{self, Input, Output, Rows};
use crate::value::{Type, key};

/// A column of `rows` rows, from one or from a constant.
fn broadcast(array: ArrayRef, rows: usize) -> Result<ArrayRef> {
    if array.len() == rows {
        return Ok(array);
    }
    let bytes = rows::string_bytes(&array) * rows;
    rows::check_column(bytes)?;
    checkpoint(bytes);
    Ok(take(&array, &UInt32Array::from_value(0, rows)))
}

/// `len` of the `rows` rows of each column. One that an expression doesn't read may have any length.
fn slices(columns: &[ArrayRef], rows: usize, start: usize, len: usize) -> Vec<ArrayRef> {
    columns.iter().map(|column| if column.len() == rows { column.slice(start, len) } else { column.clone() }).collect()
}

fn valid(array: &dyn Array) -> BooleanBuffer {
    array.nulls().map_or_else(|| BooleanBuffer::new_set(array.len()), |nulls| nulls.inner().clone())
}

fn trues(array: &dyn Array) -> BooleanBuffer {
    array.as_boolean().values() & &valid(array)
}

/// For each row, `then` where the mask is set and `otherwise` elsewhere. Arrow's kernel copies each stretch of one side
/// by itself, and most are a row or two.
fn select(mask: BooleanBuffer, then: &ArrayRef, otherwise: &ArrayRef) -> Result<ArrayRef> {
    fn fixed<T: ArrowNativeType>(mask: &BooleanBuffer, then: &ArrayRef, otherwise: &ArrayRef) -> Buffer {
        let (then, otherwise) = (rows::natives::<T>(then), rows::natives::<T>(otherwise));
        let mut values = if let [only] = *otherwise { vec![only; mask.len()] } else { otherwise.to_vec() };
        match *then {
            [only] => mask.set_indices().for_each(|row| values[row] = only),
            ref then => mask.set_indices().for_each(|row| values[row] = then[row]),
        }
        values.into()
    }

    let bits = |of: &dyn Fn(&ArrayRef) -> BooleanBuffer| {
        let [a, b] = [(then, mask.clone()), (otherwise, !&mask)].map(|(side, taken)| match of(side) {
            bits if bits.len() > 1 => &taken & &bits,
            bits if bits.value(0) => taken,
            _ => BooleanBuffer::new_unset(mask.len()),
        });
        &a | &b
    };
    let nulls = || Some(bits(&|side| valid(side)).into());
    let values = match (then.data_type(), then.data_type().primitive_width()) {
        (DataType::Boolean, _) => {
            return Ok(Arc::new(BooleanArray::new(bits(&|side| side.as_boolean().values().clone()), nulls())));
        }
        (_, Some(4)) => fixed::<i32>(&mask, then, otherwise),
        (_, Some(8)) => fixed::<i64>(&mask, then, otherwise),
        (_, Some(16)) => fixed::<i128>(&mask, then, otherwise),
        _ => {
            // A constant is copied into each row that takes it.
            let sides = [(then, mask.count_set_bits()), (otherwise, mask.len() - mask.count_set_bits())];
            let copies = sides.iter().filter(|side| side.0.len() == 1);
            let bytes = copies.map(|(side, rows)| rows::string_bytes(side) * rows).sum();
            rows::check_column(bytes)?;
            checkpoint(bytes);
            let [last_then, last_otherwise] = [then, otherwise].map(|side| side.len() as u32 - 1);
            let place = |(is_set, row): (bool, u32)| {
                select_unpredictable(is_set, row.min(last_then), last_then + 1 + row.min(last_otherwise))
            };
            let places = UInt32Array::from(Vec::from_iter(mask.iter().zip(0..).map(place)));
            let chosen = take(&concat(&[then, otherwise])?, &places);
            return rows::check_column(rows::string_bytes(&chosen)).map(|()| chosen);
        }
    };
    let data = ArrayData::builder(then.data_type().clone()).len(mask.len()).add_buffer(values);
    Ok(make_array(data.nulls(nulls()).build()?))
}

impl Scalar {
    /// Its value for each row. Its columns' ids are indices into `columns`, which may be dictionary-encoded.
    pub fn evaluate(&self, columns: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
        // Here, and not where the parameter is met, as `OrNull` would take this for a row's error.
        if self.has_parameters() {
            return Err(SqlState::INTERNAL.error("a parameter of a generic plan has no value"));
        } else if self.is_volatile() {
            let (stable, columns) = self.with_random_columns(columns, rows)?;
            return stable.column(&columns, rows);
        }
        self.column(columns, rows)
    }

    /// Like `evaluate`, for an expression with no volatile call.
    fn column(&self, columns: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
        if rows == 0 { Ok(new_empty_array(&self.ty.data_type())) } else { broadcast(self.run(columns, rows)?, rows) }
    }

    /// The value of one that reads no column.
    pub fn constant(&self) -> Result<ArrayRef> {
        self.evaluate(&[], 1)
    }

    /// A column or a constant.
    #[recursive]
    pub(super) fn run(&self, columns: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
        let (function, arguments) = match &self.node {
            Node::Column(id) => return Ok(decode(&columns[*id as usize])),
            Node::Literal(text) => return self.ty.parse([text.as_deref()]).map_err(|(_, error)| error),
            Node::Call(function, arguments) => (*function, arguments),
        };
        checkpoint(rows);
        let mut open = BooleanBuffer::new_set(rows);
        match function {
            // A test of a dictionary against constants is made on its entries.
            Function::Compare(_) | Function::In | Function::Strings(Strings::Like)
                if let Node::Column(id) = arguments[0].node
                    && let Some(encoded) = as_encoded(&columns[id as usize])
                    && encoded.null_count() == 0
                    && 2 * encoded.values().len() <= rows
                    && arguments[1..].iter().all(|it| it.as_literal().is_some()) =>
            {
                let mut entries = columns.to_vec();
                entries[id as usize] = used_entries(encoded);
                Ok(take(&self.column(&entries, encoded.values().len())?, encoded.keys()))
            }
            Function::And | Function::Or => {
                let mut result = arguments[0].column(columns, rows)?.as_boolean().clone();
                for argument in &arguments[1..] {
                    let decisive = if function == Function::Or { result.values().clone() } else { !result.values() };
                    let next = broadcast(argument.run_where(&!&(&decisive & &valid(&result)), columns)?, rows)?;
                    let combine = if function == Function::Or { or_kleene } else { and_kleene };
                    result = combine(&result, next.as_boolean())?;
                }
                Ok(Arc::new(result))
            }
            Function::Case => {
                let (branches, [otherwise]) = arguments.as_chunks() else { unreachable!("a CASE ends with its ELSE") };
                // The first branch stands for all rows until later ones take theirs.
                let mut result = None;
                let mut add = |taken: BooleanBuffer, value: &Self| {
                    let values = value.run_where(&taken, columns)?;
                    result =
                        Some(result.take().map_or(Ok(values.clone()), |earlier| select(taken, &values, &earlier))?);
                    Result::<_>::Ok(())
                };
                for [when, then] in branches {
                    let taken = when.true_where(&open, columns)?;
                    open = &open & &!&taken;
                    add(taken, then)?;
                }
                add(open, otherwise).map(|()| result.expect("a branch"))
            }
            Function::Coalesce => {
                let mut result = arguments[0].column(columns, rows)?;
                for argument in &arguments[1..] {
                    if result.null_count() > 0 {
                        open = !&valid(&result);
                        result = select(open.clone(), &argument.run_where(&open, columns)?, &result)?;
                    }
                }
                Ok(result)
            }
            Function::In => {
                let list = Self::gather(arguments[0].ty, arguments[1..].iter())?;
                is_in(&arguments[0].run(columns, rows)?, &list)
            }
            Function::Arithmetic(_) | Function::Math(Math::Round(_)) if self.ty == Type::Numeric => {
                match self.small_numerics(columns, rows) {
                    Some(small) => small_numerics::to_column(small),
                    None => Output::collect(self.ty, self.large_numerics(columns, rows)?.into_iter().map(Ok)),
                }
            }
            Function::Cast
                if arguments[0].ty == Type::Numeric
                    && self.ty.digits().is_some()
                    && let Some(small) = arguments[0].small_numerics(columns, rows)
                    && let Some(scaled) = small_numerics::to_scaled(small, self.ty) =>
            {
                Ok(scaled)
            }
            Function::Sums(Sums::ToTerms) if arguments[0].ty == Type::Numeric => {
                let is_quotient = matches!(arguments[0].node, Node::Call(Function::Arithmetic(Arithmetic::Divide), _));
                match arguments[0].small_numerics(columns, rows) {
                    Some(small) => small_numerics_to_terms(small),
                    None if is_quotient && let Some(wide) = arguments[0].wide_numerics(columns, rows) => {
                        wide_numerics_to_terms(wide)
                    }
                    None => numerics_to_terms(arguments[0].large_numerics(columns, rows)?),
                }
            }
            Function::Compare(comparison)
                if let Some(holds) =
                    Self::compare_numerics(comparison, [&arguments[0], &arguments[1]], columns, rows) =>
            {
                Ok(holds)
            }
            Function::Documents(_) if let Some((document, keys)) = self.as_member_chain() => {
                members::follow(&document.run(columns, rows)?, &keys, self.ty)
            }
            // The key of a double only makes its two zeros alike, which no other constant can tell apart.
            Function::Compare(comparison)
                if let (Type::Double, Node::Call(Function::Key, value)) = (arguments[0].ty, &arguments[0].node)
                    && let Some(Some(constant)) = arguments[1].as_literal()
                    && constant.parse().is_ok_and(|constant: f64| constant != 0.0) =>
            {
                Ok(Arc::new(compare(comparison, &value[0].run(columns, rows)?, &arguments[1].run(columns, rows)?)?))
            }
            Function::Packed => {
                let (keys, map) = (arguments[0].run(columns, rows)?, arguments[1].as_literal().flatten());
                let values = keys.as_string::<i32>().iter().map(|key| packed::get(map?, key?));
                Output::collect(Type::Text, values.map(Ok))
            }
            Function::OrNull => arguments[0].evaluate_or_null(columns, rows),
            Function::ErrorOf => {
                let error = |row| arguments[0].column(&slices(columns, rows, row, 1), 1).err();
                let texts = (0..rows).map(|row| error(row).map(|it| format!("{}{}", it.state.as_str(), it.message)));
                Output::collect(Type::Text, texts.map(Ok))
            }
            Function::UnsupportedOnError => arguments[0].run(columns, rows).map_err(|error| {
                let reason = arguments[1].as_literal().flatten().filter(|_| error.state.as_str().starts_with('2'));
                reason.map(|it| SqlState::NOT_SUPPORTED.error(format!("{}: {it}", error.message))).unwrap_or(error)
            }),
            Function::Parameter(_) => unreachable!("`evaluate` refuses it"),
            Function::Random(_) => unreachable!("`evaluate` made it a column"),
            _ => {
                let (mut values, mut bytes) = (Vec::with_capacity(arguments.len()), 0);
                for argument in arguments {
                    let value = argument.run(columns, rows)?;
                    // Functions such as `concat` take any number of arguments, and hold them all.
                    bytes += if arguments.len() > 3 { rows::string_bytes(&value) } else { 0 };
                    rows::check_column(bytes)?;
                    values.push(value);
                }
                // The field of `extract` comes first, and the type of its value decides.
                let decisive = usize::from(function == Function::Calendar(Calendar::Extract));
                let call = |values: &[ArrayRef]| apply(function, arguments[decisive].ty, Rows(values, self.ty));
                let by_day = self.argument_read_by_day().and_then(|place| {
                    days::by_day(&values[place], arguments[place].ty, |midnights| {
                        let mut values = values.clone();
                        values[place] = midnights;
                        call(&values).ok()
                    })
                });
                by_day.map_or_else(|| call(&values), Ok)
            }
        }
    }

    fn evaluate_or_null(&self, columns: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
        // Text may be bad in every row, and halving would then take two evaluations for each.
        if let Node::Call(Function::Cast, from) = &self.node
            && matches!(from[0].ty, Type::Text | Type::Varchar(_))
            && let Ok(texts) = from[0].column(columns, rows)
        {
            return cast::parse_or_null(&texts, self.ty);
        }
        self.column(columns, rows).or_else(|_| {
            if rows == 1 {
                return Self::null(self.ty).constant();
            }
            let [front, back] = [(0, rows / 2), (rows / 2, rows - rows / 2)]
                .map(|(start, len)| self.evaluate_or_null(&slices(columns, rows, start, len), len));
            Ok(concat(&[&front?, &back?])?)
        })
    }

    /// The rows in `mask` for which this test is true.
    pub(super) fn true_where(&self, mask: &BooleanBuffer, columns: &[ArrayRef]) -> Result<BooleanBuffer> {
        Ok(&trues(&broadcast(self.run_where(mask, columns)?, mask.len())?) & mask)
    }

    /// Like `run`, but only the rows in `mask` matter.
    pub(super) fn run_where(&self, mask: &BooleanBuffer, columns: &[ArrayRef]) -> Result<ArrayRef> {
        let wanted = mask.count_set_bits();
        if wanted == 0 {
            return Self::null(self.ty).constant();
        } else if wanted == mask.len() || self.is_cheap() {
            return self.run(columns, mask.len());
        }
        let (mut kept, predicate) = (columns.to_vec(), BooleanArray::new(mask.clone(), None));
        for id in self.columns() {
            kept[id as usize] = filter(&columns[id as usize], &predicate)?;
        }
        let values = self.run(&kept, wanted)?;
        if values.len() == 1 {
            return Ok(values);
        }
        let mut places = vec![0; mask.len()];
        mask.set_indices().zip(0..).for_each(|(row, place)| places[row] = place);
        Ok(take(&values, &UInt32Array::new(places.into(), Some(mask.clone().into()))))
    }
}

/// Calls a function that needs all its arguments, of which the first has type `first`.
fn apply(function: Function, first: Type, rows: Rows) -> Result<ArrayRef> {
    let values = rows.0;
    match function {
        Function::Not => Ok(Arc::new(not(values[0].as_boolean())?)),
        Function::IsNull => Ok(Arc::new(is_null(&values[0])?)),
        Function::IsTrue => Ok(Arc::new(BooleanArray::new(trues(&values[0]), None))),
        Function::Compare(comparison) => Ok(Arc::new(compare(comparison, &values[0], &values[1])?)),
        Function::Greatest | Function::Least => {
            let comparison = if function == Function::Least { Comparison::Less } else { Comparison::Greater };
            let start = broadcast(values[0].clone(), rows::length(values))?;
            values[1..].iter().try_fold(start, |best, next| {
                let better = compare(comparison, &key(first, next)?, &key(first, &best)?)?;
                select(&trues(&better) | &!&valid(&best), next, &best)
            })
        }
        Function::EagerOr => {
            let column = |value: &ArrayRef| broadcast(value.clone(), rows::length(values));
            let or = |a: ArrayRef, b| Ok(Arc::new(or_kleene(a.as_boolean(), column(b)?.as_boolean())?) as _);
            values[1..].iter().try_fold(column(&values[0])?, or)
        }
        Function::Key => key(first, &values[0]),
        Function::Position => position::position(first, rows),
        Function::Cast => cast::cast(first, rows),
        Function::AtMostOne => {
            rows.map(|count: i64| match count {
                ..=1 => Ok(true),
                _ => Err(SqlState::CARDINALITY_VIOLATION
                    .error("more than one row returned by a subquery used as an expression")),
            })
        }
        Function::Foreseen => rows.map(|is_foreseen: bool| match is_foreseen {
            true => Ok(true),
            false => Err(SqlState::CONFLICT.error("another write has changed the rows to return; try again")),
        }),
        Function::RangeInOrder if values[0].as_boolean().true_count() > 0 => {
            Err(DATA_EXCEPTION.error("range lower bound must be less than or equal to range upper bound"))
        }
        Function::RangeInOrder => rows.each(|_| Ok(Some(true))),
        Function::JsonPath(function) => function.apply(rows),
        Function::Required if values[0].null_count() == 0 => Ok(values[0].clone()),
        Function::Required => Err(SqlState::NOT_NULL_VIOLATION.error(values[1].as_string::<i32>().value(0))),
        Function::Arithmetic(function) => function.apply(first, rows),
        Function::Math(function) => function.apply(first, rows),
        Function::Strings(function) => function.apply(rows),
        Function::Calendar(function) => function.apply(first, rows),
        Function::Local(function) => function.apply(rows),
        Function::Sums(function) => function.apply(first, rows),
        Function::Arrays(function) => function.apply(first, rows),
        Function::Geometry(function) => function.apply(rows),
        Function::Bytes(function) => function.apply(rows),
        Function::Patterns(function) => function.apply(Ctype::Ascii, rows),
        Function::Unicode(function) => function.apply(rows),
        Function::Templates(function) => function.apply(first, rows),
        Function::Documents(function) => function.apply(first, rows),
        Function::Window(function, frame) => function.apply(frame, rows),
        Function::And
        | Function::Or
        | Function::Case
        | Function::Coalesce
        | Function::In
        | Function::Random(_)
        | Function::Parameter(_)
        | Function::UnsupportedOnError
        | Function::Packed
        | Function::ErrorOf
        | Function::OrNull => {
            unreachable!("{function:?} evaluates its own arguments")
        }
    }
}

fn is_in(values: &ArrayRef, list: &ArrayRef) -> Result<ArrayRef> {
    /// Up to this many, a comparison with each beats hashing.
    const FEW: usize = 8;

    fn hashed<'a, T: Input<'a> + Hash + Eq>(values: &'a ArrayRef, list: &'a ArrayRef) -> Result<ArrayRef> {
        let set: HashSet<T> = (0..list.len()).map(T::reader(list)).collect();
        Rows(std::slice::from_ref(values), Type::Boolean).map(|value: T| Ok(set.contains::<T>(&value)))
    }

    match (values.data_type(), values.data_type().primitive_width()) {
        (DataType::Utf8, _) if list.len() > FEW => hashed::<&str>(values, list),
        (DataType::Utf8, _) if list.len() > 1 && list.null_count() == 0 => {
            Ok(Arc::new(BooleanArray::new(are_among(values.as_string(), list.as_string()), values.nulls().cloned())))
        }
        (_, Some(4)) if list.len() > FEW => hashed::<i32>(values, list),
        (_, Some(8)) if list.len() > FEW => hashed::<i64>(values, list),
        _ => {
            let equal = |index| compare(Comparison::Equal, values, &list.slice(index, 1));
            Ok(Arc::new(
                (1..list.len())
                    .try_fold(equal(0)?, |found, index| Result::<_>::Ok(or_kleene(&found, &equal(index)?)?))?,
            ))
        }
    }
}
