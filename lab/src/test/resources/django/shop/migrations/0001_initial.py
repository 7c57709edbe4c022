from django.db import migrations, models


def fill(apps, _):
    customers = apps.get_model("shop", "Customer")
    customers.objects.bulk_create(customers(name=f"First{n} Last{n}", fax=str(n)) for n in range(300))


class Migration(migrations.Migration):
    operations = [
        migrations.CreateModel("Customer", [
            ("id", models.AutoField(primary_key=True)),
            ("name", models.CharField(max_length=40)),
            ("fax", models.CharField(max_length=20))]),
        migrations.CreateModel("Order", [
            ("id", models.AutoField(primary_key=True)),
            ("customer", models.ForeignKey("shop.Customer", models.CASCADE)),
            ("total", models.IntegerField())]),
        migrations.RunPython(fill),
    ]
