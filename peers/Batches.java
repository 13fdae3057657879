import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.sql.DriverManager;

/** The JDBC half of serving.py: runs a statement for each id on its input, in batches, and prints the seconds of all but the first. */
public class Batches {
    public static void main(String[] arguments) throws Exception {
        long[] ids = new BufferedReader(new InputStreamReader(System.in)).lines().mapToLong(Long::parseLong).toArray();
        int batch = Integer.parseInt(arguments[2]);
        try (var connection = DriverManager.getConnection(arguments[0]); var statement = connection.prepareStatement(arguments[1])) {
            connection.setAutoCommit(false);
            long began = 0;
            for (int place = 0; place < ids.length; place++) {
                statement.setString(1, "item " + place);
                statement.setInt(2, place % 7);
                statement.setLong(3, ids[place]);
                statement.addBatch();
                if ((place + 1) % batch == 0) {
                    statement.executeBatch();
                    connection.commit();
                    began = place < batch ? System.nanoTime() : began;
                }
            }
            System.out.println((System.nanoTime() - began) / 1e9);
        }
    }
}
