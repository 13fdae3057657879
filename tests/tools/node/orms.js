// What Sequelize and TypeORM see of the tests' schema, a line for each step: `node orms.js sequelize|typeorm URL`.
const [, , orm, url] = process.argv;

async function show(name, step) {
  const seen = await step().catch((error) => ({ FAILED: error.message }));
  console.log(name, JSON.stringify(seen));
}

const sorted = (items) => items.map((item) => JSON.stringify(item)).sort();

async function sequelize() {
  const { Sequelize, DataTypes, Op } = require("sequelize");
  const db = new Sequelize(url, { logging: false });
  const catalog = db.getQueryInterface();
  await show("connect", () => db.authenticate());
  await show("tables", async () => sorted(await catalog.showAllTables()));
  await show("schemas", async () => (await catalog.showAllSchemas()).filter((name) => name != "seamline"));
  for (const table of ["items", "Notes", "cheap"]) {
    await show(`columns of ${table}`, async () => sorted(Object.entries(await catalog.describeTable(table))));
    await show(`indexes of ${table}`, () => catalog.showIndex(table));
    await show(`constraints of ${table}`, async () => sorted((await catalog.showConstraint(table)).filter((it) => it.constraintType != "CHECK")));
    await show(`references of ${table}`, () => catalog.getForeignKeyReferencesForTable(table));
  }
  await show("foreign keys", () => catalog.getForeignKeysForTables(["items"]));

  const columns = { name: DataTypes.STRING, load: DataTypes.DECIMAL(8, 2), extra: DataTypes.JSONB, stops: DataTypes.ARRAY(DataTypes.INTEGER), due: DataTypes.DATE };
  const Truck = db.define("truck", columns, { timestamps: false, indexes: [{ fields: ["name"] }] });
  await show("sync", async () => void (await db.sync(), await db.sync()));
  await show("create", () => Truck.create({ name: "a", load: 1.5, extra: { k: { n: 1 } }, stops: [1, 2], due: new Date(1e12) }));
  await show("create many", () => Truck.bulkCreate([{ id: 10, name: "b" }, { id: 11, name: "C" }]));
  await show("upsert", async () => void (await Truck.upsert({ id: 10, name: "b", load: 2 }, { returning: false })));
  await show("update", () => db.transaction((transaction) => Truck.update({ load: 3 }, { where: { name: { [Op.iLike]: "c" } }, transaction })));
  await show("increment", () => Truck.increment("load", { where: { id: 10 } }));
  await show("page", () => Truck.findAndCountAll({ order: ["id"], limit: 2, offset: 1 }));
  await show("filter", () => Truck.findAll({ where: { "extra.k.n": 1, stops: { [Op.contains]: [2] } } }));
  await show("delete", () => Truck.destroy({ where: { id: 11 } }));
  await show("sum", () => Truck.sum("load"));
  await show("add a column", () => catalog.addColumn("trucks", "axles", DataTypes.INTEGER));
  await show("drop", () => Truck.drop());
  await show("view", () => db.query("SELECT * FROM cheap ORDER BY id", { type: "SELECT" }));
  await db.close();

  const east = new Sequelize(url, { logging: false, timezone: "Asia/Kolkata" });
  await show("zone", () => east.query("SELECT added, added::text AS text FROM items WHERE id = 1", { type: "SELECT" }));
  await east.close();
}

async function typeorm() {
  const { DataSource, EntitySchema, ILike, TableColumn } = require("typeorm");
  const columns = {
    id: { type: "int", primary: true, generated: true },
    name: { type: "varchar", length: 20 },
    load: { type: "numeric", precision: 8, scale: 2, default: 0 },
    extra: { type: "jsonb", nullable: true },
    stops: { type: "int", array: true, nullable: true },
    due: { type: "timestamptz", nullable: true },
  };
  const Van = new EntitySchema({ name: "van", columns, indices: [{ columns: ["name"] }] });
  const db = new DataSource({ type: "postgres", url, entities: [Van] });
  await show("connect", async () => void (await db.initialize()));
  const runner = db.createQueryRunner();
  for (const table of ["items", "Notes"]) {
    await show(`table ${table}`, async () => {
      const { columns, indices, checks, uniques, foreignKeys } = await runner.getTable(table);
      // TypeORM asks for an index's columns without an ORDER BY.
      indices.forEach((index) => index.columnNames.sort());
      return [columns, indices, checks, uniques, foreignKeys].map(sorted);
    });
  }
  await show("has", async () => [await runner.hasTable("items"), await runner.hasColumn("items", "no"), await runner.hasSchema("public")]);
  await show("synchronize", () => db.synchronize());
  await show("left to change", async () => (await db.driver.createSchemaBuilder().log()).upQueries);
  await show("migrate", () => db.runMigrations());

  const vans = db.getRepository(Van);
  await show("save", () => vans.save({ name: "a", extra: { k: 1 }, stops: [1, 2], due: new Date(1e12) }));
  await show("save again", () => vans.save({ id: 1, load: 2.5 }));
  await show("insert", () => vans.insert({ name: "B" }).then((result) => result.identifiers));
  const upsert = vans.createQueryBuilder().insert().values({ name: "c" }).orUpdate(["name"], ["id"]).updateEntity(false);
  await show("upsert", async () => void (await upsert.execute()));
  await show("page", () => vans.findAndCount({ where: { name: ILike("%a%") }, order: { id: "ASC" }, take: 2 }));
  await show("exists", () => vans.existsBy({ name: "B" }));
  await show("delete", () => db.transaction((manager) => manager.delete(Van, { name: "B" })));
  await show("add a column", () => runner.addColumn("van", new TableColumn({ name: "axles", type: "int", isNullable: true })));
  await show("drop", () => runner.dropTable("van"));
  await runner.release();
  await db.destroy();
}

// A connection that has failed may be left open.
({ sequelize, typeorm })[orm]().then(() => process.exit());
