import java.sql.*;
import java.util.*;

/** Prints what the JDBC driver learns of the database at a URL, and what it reads back of each kind of parameter. */
public class Metadata {
    public static void main(String[] arguments) throws SQLException {
        try (Connection connection = DriverManager.getConnection(arguments[0])) {
            DatabaseMetaData data = connection.getMetaData();
            String[] kinds = {"TABLE", "VIEW", "MATERIALIZED VIEW"};
            print(data.getCatalogs(), "TABLE_CAT");
            print(data.getSchemas(null, "public"), "TABLE_SCHEM");
            print(data.getTables(null, "public", "%", kinds), "TABLE_NAME", "TABLE_TYPE", "REMARKS");
            for (String table : List.of("items", "Notes", "cheap", "totals")) {
                print(data.getColumns(null, "public", table, "%"), "COLUMN_NAME", "DATA_TYPE", "TYPE_NAME",
                    "COLUMN_SIZE", "DECIMAL_DIGITS", "IS_NULLABLE", "COLUMN_DEF", "ORDINAL_POSITION");
                print(data.getPrimaryKeys(null, "public", table), "COLUMN_NAME", "KEY_SEQ", "PK_NAME");
                print(data.getIndexInfo(null, "public", table, false, true), "INDEX_NAME", "COLUMN_NAME", "ASC_OR_DESC");
                print(data.getImportedKeys(null, "public", table), "FK_NAME");
            }
            print(data.getFunctions(null, "public", "%"), "FUNCTION_NAME");
            System.out.println(data.getTypeInfo().next() + " " + data.getMaxTableNameLength());

            // From its fifth use on, the driver names a statement and asks for binary results.
            PreparedStatement query = connection.prepareStatement(
                "SELECT *, ?::jsonb -> 'a' AS part, ? AS given FROM items WHERE id = ANY (?) ORDER BY id");
            for (int use = 0; use < 7; use++) {
                query.setString(1, "{\"a\": [" + use + "]}");
                query.setObject(2, new UUID(use, -1));
                query.setArray(3, connection.createArrayOf("int4", new Integer[] {1, use}));
                print(query.executeQuery(), "id", "price", "tags", "token", "extra", "part", "given");
            }
        }
    }

    static void print(ResultSet rows, String... columns) throws SQLException {
        while (rows.next()) {
            for (String column : columns) {
                Object value = rows.getObject(column);
                System.out.print((value instanceof Array array ? Arrays.toString((Object[]) array.getArray()) : value) + " | ");
            }
            System.out.println();
        }
        System.out.println("--");
    }
}
